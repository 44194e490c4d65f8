//! Reads what the admins have attached to a round's task.
//!
//! A majority has signed the announcement, which names the head of the operators' chain. The hash links from the charter
//! to that head therefore verify the orders, and their own signatures need no check.

use std::sync::Arc;

use proofgate_core::{
    Announcement, BankId, Consortium, Digest, Role, Signed, Statement, TaskId,
    state::{Operation, OperatorChain, Order},
};
use proofgate_proto::bank::ListOrders;

use crate::{
    Attachments, Error, Session, answer_error::AnswerError, failover::Schedule,
    session::ChainPosition,
};

impl Session {
    /// Returns the settings and the files that were attached when the round of the verified `announcement` opened. It
    /// downloads only the orders since the previous call, and nothing if there are none.
    pub async fn fetch_attachments(
        &self,
        announcement: &Announcement,
    ) -> Result<Arc<Attachments>, Error> {
        Ok(self.fetch_chain_position(announcement).await?.attachments)
    }

    pub(crate) async fn fetch_chain_position(
        &self,
        announcement: &Announcement,
    ) -> Result<ChainPosition, Error> {
        // A round of release 0.1 names no order.
        let Some(head) = announcement.operator_chain else {
            return Ok(ChainPosition::default());
        };
        let (task, known) = (self.0.consortium.task, self.0.chain_position.lock().clone());
        let mut position = None;
        if let Some(known) = known {
            if known.head == head {
                return Ok(known);
            }
            let request = ListOrders {
                skipped_count: known.order_count,
            };
            let orders =
                (self.call_coordinators(request, Schedule::LARGE_RESPONSE, |_| Ok(()))).await?;
            // They do not lead to the head of an earlier round, or after an eviction that has dropped orders.
            position = follow_orders(task, known, &orders, head);
        }
        let position = match position {
            Some(position) => position,
            None => {
                let follow = |orders: &Vec<_>| follow_whole_chain(&self.0.consortium, orders, head);
                let check = |orders: &_| {
                    follow(orders)
                        .map(drop)
                        .ok_or(AnswerError::UnlinkedOrders(announcement.round))
                };
                let orders =
                    self.call_coordinators(ListOrders::default(), Schedule::LARGE_RESPONSE, check);
                follow(&orders.await?).expect("the answer was checked")
            }
        };
        *self.0.chain_position.lock() = Some(position.clone());
        Ok(position)
    }
}

/// Does the same as [`follow_orders`] from the charter on, in the task of `consortium`.
pub(crate) fn follow_whole_chain(
    consortium: &Consortium,
    orders: &[Arc<Signed<Order>>],
    head: Digest,
) -> Option<ChainPosition> {
    let start = ChainPosition {
        head: OperatorChain::new(consortium).get_head(),
        ..ChainPosition::default()
    };
    follow_orders(consortium.task, start, orders, head)
}

/// Returns the position at `head`, if the first of `orders` lead there from `position` and hide nothing of `task`.
fn follow_orders(
    task: Option<TaskId>,
    mut position: ChainPosition,
    orders: &[Arc<Signed<Order>>],
    head: Digest,
) -> Option<ChainPosition> {
    let mut orders = orders.iter();
    while position.head != head {
        let order = &orders.next()?.clone().to_view(task).statement;
        let is_hidden = task.is_some_and(|task| order.get_signed_operation().is_sealed_for(task));
        if order.previous != position.head || is_hidden {
            return None;
        }
        Arc::make_mut(&mut position.attachments).apply_operation(&order.operation);
        match &order.operation {
            Operation::SetSizes(sizes) => position.has_sizes = sizes.is_some(),
            Operation::RotateKey(bank, _) if position.banks.contains(bank) => {
                position.rotation_count += 1
            }
            Operation::Enroll(banks) => {
                Arc::make_mut(&mut position.banks).extend(banks.iter().map(|it| it.0))
            }
            Operation::Revoke(bank) if bank.role == Role::Bank => {
                _ = Arc::make_mut(&mut position.banks).remove(&BankId(bank.id))
            }
            _ => {}
        }
        position.head = order.compute_digest();
        position.order_count += 1;
    }
    Some(position)
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;
    use proofgate_core::{
        NamedTask, Principal,
        state::{AttachmentChange, SettingValue},
    };

    use super::*;

    fn create_order(task: Option<&NamedTask>, previous: Digest, rate: i64) -> Arc<Signed<Order>> {
        let change = AttachmentChange {
            settings: [("rate".into(), Some(SettingValue::Integer(rate)))].into(),
            ..AttachmentChange::default()
        };
        let order = Order {
            cluster_id: Digest::default(),
            id: Digest::default(),
            previous,
            unix_time_s: 0,
            operation: Operation::Attach(change).to_task(task),
            approvals: None,
            signed_operation: None,
        };
        let signer = Principal::new(Role::Operator, 1);
        Arc::new(Signed::sign(
            order,
            signer,
            &SigningKey::from_bytes(&[1; 32]),
        ))
    }

    #[test]
    fn no_attachment_can_be_changed_omitted_or_sealed() {
        let wire = NamedTask {
            id: TaskId([1; 32]),
            name: "wire".into(),
        };
        let first = create_order(Some(&wire), Digest::default(), 1);
        let second = create_order(None, first.statement.compute_digest(), 2);
        let head = second.statement.compute_digest();
        let later = create_order(Some(&wire), head, 3);
        let read_rate = |task, orders: &[_]| {
            let position = follow_orders(task, ChainPosition::default(), orders, head)?;
            Some(position.attachments.settings["rate"].clone())
        };
        let orders = vec![first, second.clone(), later];
        let sealed = OperatorChain::from_unverified(orders.clone()).list_public_orders();
        assert_eq!(
            read_rate(Some(wire.id), &orders),
            Some(SettingValue::Integer(1))
        );
        assert_eq!(read_rate(None, &sealed), Some(SettingValue::Integer(2)));
        let changed = [create_order(Some(&wire), Digest::default(), 9), second];
        for false_orders in [&sealed[..], &changed, &orders[1..], &orders[..1]] {
            assert_eq!(read_rate(Some(wire.id), false_orders), None);
        }
    }
}
