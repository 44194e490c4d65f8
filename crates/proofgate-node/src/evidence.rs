//! Signs this node's statements, and reports the commands of others whose evidence is invalid.

use std::fmt::Display;

use proofgate_core::{Signed, Statement, Violation};

use crate::{monitor::Monitor, node::Node};

impl Node {
    /// Signs `statement` with the key that the registry pins for this node.
    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::sign(statement, self.principal, self.identity.get_signing_key())
    }
}

impl Monitor {
    /// Raises the alarm for a command or a statement that no honest `source` sends.
    pub fn report_violation(&self, source: impl Display, violation: &Violation) {
        let message = format!("{source} sent an invalid command: {violation}");
        self.raise_alarm("invalid_command", message);
    }
}
