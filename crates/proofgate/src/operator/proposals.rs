//! The commands that propose, show, approve and apply what needs the admins of several sites.

use std::{
    io::{IsTerminal, stdin},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use clap::Args;
use proofgate_client::{Operator, Proposals};
use proofgate_core::{
    DEFAULT_TASK_NAME, Digest, Grant, ModelState, OperatorRole, encoding,
    state::{AuthorityError, Operation, OperationError, Promotion, SignedProposal},
    text::escape_text,
};

use super::{
    EvictionFlags, OrderCommand,
    configure::describe_differences,
    listings::format_unix_time,
    model_sources::{ModelSources, find_query_model},
    models, restore,
};
use crate::{
    attachments::print_change,
    client_options::ClientOptions,
    files::{read_bytes, write_file},
    output::{print_json, print_line},
};

const FILE_PREFIX: &[u8] = b"PGPROPOSAL";
const FORMAT_VERSION: u8 = 1;
/// The hexadecimal digits of an id that name a proposal. With fewer, its author could find a second one with the same.
const ID_LENGTH: usize = 32;

#[derive(Args)]
pub struct ProposeOptions {
    #[command(subcommand)]
    pub(super) command: OrderCommand,
    /// Write the proposal to this file, for `approve FILE`, instead of giving it to the coordinators
    #[arg(long, value_name = "FILE", global = true)]
    output: Option<PathBuf>,
}

#[derive(Args)]
pub struct ApproveOptions {
    #[command(flatten)]
    target: ApplyOptions,
    /// Sign without asking
    #[arg(long)]
    yes: bool,
    /// Sign a restore although its steps are not those that --export gives
    #[arg(long, requires = "export")]
    accept_differences: bool,
    /// Only add the signature to the file, and open no connection
    #[arg(long, requires = "approved_order_count")]
    offline: bool,
    /// For --offline: the number of approved orders, as `operator keys` prints it at your own site
    #[arg(long = "approved-orders", value_name = "COUNT", requires = "offline")]
    approved_order_count: Option<u64>,
}

#[derive(Args)]
#[command(mut_arg("model", |arg| {
    (arg.long("model").value_name("FILE").required(false))
        .help("The safetensors file that the proposal loads. Its hash is checked before anything is signed")
}))]
pub struct ApplyOptions {
    /// The id that `pending` prints, or a file from `propose --output`
    #[arg(value_name = "ID|FILE")]
    proposal: PathBuf,
    #[command(flatten)]
    model: models::ModelOptions,
    /// An export with the models that the proposal names, as for a restore
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "model")]
    export: Option<PathBuf>,
    #[command(flatten)]
    eviction: EvictionFlags,
}

impl ProposeOptions {
    pub async fn run(self, operator: &Operator, client: &ClientOptions) -> anyhow::Result<()> {
        let proposals = operator.list_proposals().await?;
        let admin = operator.get_session().get_identity().get_principal();
        (proposals.state.get_authority()).check_role(admin, OperatorRole::Admin)?;
        let plan = self.command.plan(operator, client).await?;
        let first = plan.operations.first();
        proposals
            .state
            .check_key_operation(first.context("the command orders nothing")?)?;
        let proposal = operator.create_proposal(&proposals, plan.operations)?;
        print_proposal(&proposal, Some(&proposals))?;
        let name = match &self.output {
            Some(path) => write_proposal(path, &proposal).map(|()| path.display().to_string())?,
            None => (operator.publish_proposal(&proposal).await).map(|()| format_id(&proposal))?,
        };
        match proposals.check_proposal(&proposal) {
            Ok(()) if self.output.is_none() => {
                apply_proposal(operator, &proposal, &plan.models, plan.eviction).await
            }
            result => print_next_step(result, &name),
        }
    }
}

impl ApproveOptions {
    pub async fn run(self, operator: &Operator, client: &ClientOptions) -> anyhow::Result<()> {
        let (target, name) = (&self.target, self.target.proposal.display().to_string());
        if let Some(approved_count) = self.approved_order_count.filter(|_| self.offline) {
            let mut proposal = read_proposal(&target.proposal)?;
            target.read_models(&proposal)?;
            print_proposal(&proposal, None)?;
            check_approved_count(&proposal, approved_count)?;
            list_own_promotions(&proposal)?;
            self.confirm_approval(&proposal, operator, client).await?;
            operator.sign_proposal(&mut proposal)?;
            write_proposal(&target.proposal, &proposal)?;
            return print_line(format_args!(
                "signed, which counts only if this key is an admin's; with enough approvals, `proofgate operator apply {name}` orders it"
            ));
        }
        let (proposals, mut proposal) = find_proposal(operator, &target.proposal).await?;
        let models = target.read_models(&proposal)?;
        print_proposal(&proposal, Some(&proposals))?;
        let (state, admin) = (
            &proposals.state,
            operator.get_session().get_identity().get_principal(),
        );
        state
            .get_authority()
            .check_role(admin, OperatorRole::Admin)?;
        match proposals.check_proposal(&proposal) {
            Ok(()) | Err(AuthorityError::TooFewApprovals { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        let approved_count = state.operator_chain.list_approved_orders().count() as u64;
        check_approved_count(&proposal, approved_count)?;
        // Nobody can compare a hash by eye with that of a round.
        operator.check_rollbacks(&proposal).await?;
        for (task, promotion) in list_own_promotions(&proposal)? {
            let (round, operator) = (promotion.round, operator.select_task(task).await?);
            ensure!(
                operator.create_promotion(round, &promotion.tag).await? == *promotion,
                OperationError::UncertifiedModel(round)
            );
        }
        self.confirm_approval(&proposal, operator, client).await?;
        operator.sign_proposal(&mut proposal)?;
        match parse_id(&target.proposal) {
            Some(_) => operator.publish_proposal(&proposal).await?,
            None => write_proposal(&target.proposal, &proposal)?,
        }
        let remaining = proposal.list_remaining(&state.operator_chain);
        match proposals.check_proposal(&proposal) {
            Ok(()) if models.is_empty() && remaining.iter().any(needs_model_file) => {
                print_line(format_args!(
                    "approved; whoever has the model runs `proofgate operator apply {name} --model FILE`, or with --export DIRECTORY"
                ))
            }
            Ok(()) => apply_proposal(operator, &proposal, &models, target.eviction).await,
            result => print_next_step(result, &name),
        }
    }

    async fn confirm_approval(
        &self,
        proposal: &SignedProposal,
        operator: &Operator,
        client: &ClientOptions,
    ) -> anyhow::Result<()> {
        let is_restore = (proposal.operations.iter()).any(|it| marks_restore(it.split_task().1));
        if let Some(path) = &self.target.export
            && is_restore
            && !self.accept_differences
        {
            ensure!(
                !self.offline,
                "--offline cannot compare a restore with --export; check its steps, and pass --accept-differences"
            );
            let differences = restore::list_differences(path, proposal, operator, client).await?;
            ensure!(
                differences.is_empty(),
                "nothing is signed, since the proposal differs from {}; have it withdrawn and repeated, or pass --accept-differences:\n- {}",
                path.display(),
                differences.join("\n- ")
            );
        }
        if self.yes {
            return Ok(());
        }
        ensure!(
            stdin().is_terminal(),
            "nothing is signed; to approve this without a terminal, add --yes"
        );
        print_line("type \"yes\" to sign this")?;
        let answer = stdin().lines().next().transpose()?;
        ensure!(answer.as_deref() == Some("yes"), "nothing is signed");
        Ok(())
    }
}

impl ApplyOptions {
    pub async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        let (proposals, proposal) = find_proposal(operator, &self.proposal).await?;
        let remaining = proposal.list_remaining(&proposals.state.operator_chain);
        if !remaining.is_empty() {
            proposals.check_proposal(&proposal)?;
        }
        let models = self.read_models(&proposal)?;
        ensure!(
            !models.is_empty() || !remaining.iter().any(needs_model_file),
            "the proposal loads a model; add --model FILE, with the options with which it was proposed, or --export DIRECTORY"
        );
        apply_proposal(operator, &proposal, &models, self.eviction).await
    }

    /// Checks that `--export` has every model that `proposal` names, or that `--model` is the first of them.
    fn read_models(&self, proposal: &SignedProposal) -> anyhow::Result<ModelSources> {
        if !self.model.has_model() {
            let export = self.export.clone().map(Into::into);
            let first = (proposal.operations.iter()).find(|it| it.find_model().is_some());
            let files = first
                .filter(|_| export.is_none())
                .and_then(find_query_model);
            let sources = ModelSources { files, export };
            for state in proposal.operations.iter().filter_map(Operation::find_model) {
                if !sources.is_empty() {
                    sources.find_files(state)?;
                }
            }
            return Ok(sources);
        }
        let expected = (proposal.operations.iter().find_map(Operation::find_model))
            .context("--model is given, but the proposal loads no model")?;
        let (model, optimizer_state) = self.model.read_model()?;
        let found = ModelState::from_model(&model, &optimizer_state)?;
        ensure!(
            found.list_blobs() == expected.list_blobs(),
            "the files are model {} with optimizer state {}; the proposal names {} with {}. Pass the options with which it was proposed",
            found.model.hash,
            found.optimizer_state.hash,
            expected.model.hash,
            expected.optimizer_state.hash
        );
        Ok(ModelSources::from_model(&(model, optimizer_state)))
    }
}

/// Prints the open proposals, oldest first.
pub async fn print_pending(operator: &Operator, json: bool) -> anyhow::Result<()> {
    let proposals = operator.list_proposals().await?;
    let authority = proposals.state.get_authority();
    let mut open = Vec::from_iter(proposals.by_id.values().filter(|proposal| {
        let result = proposals.check_proposal(proposal);
        matches!(result, Ok(()) | Err(AuthorityError::TooFewApprovals { .. }))
    }));
    open.sort_by_key(|proposal| proposal.approvals.proposal.expiry_unix_s);
    if json {
        return print_json(&Vec::from_iter(open.into_iter().map(|proposal| {
            serde_json::json!({
                "id": format_id(proposal),
                "expiry_unix_s": proposal.approvals.proposal.expiry_unix_s,
                "operations": proposal.operations,
                "approvers": authority.list_approvers(&proposal.approvals),
                "is_approved": proposals.check_proposal(proposal).is_ok(),
            })
        })));
    }
    if open.is_empty() {
        return print_line("no proposal is open");
    }
    open.into_iter().try_for_each(|proposal| {
        print_heading(proposal, Some(&proposals))?;
        (proposal.operations.iter())
            .try_for_each(|it| print_line(format_args!("  {:.160}", escape_text(&it.to_string()))))
    })
}

/// Voids this admin's approval of the proposal that `name` is the id, the whole digest or the file of.
pub async fn withdraw_approval(operator: &Operator, name: &Path) -> anyhow::Result<()> {
    let id = match name.to_str().and_then(|text| text.parse().ok()) {
        Some(digest) => digest,
        None => find_proposal(operator, name).await?.1.compute_id(),
    };
    let operation = Operation::WithdrawApproval(id);
    operator.operate(operation.clone()).await?;
    print_line(format_args!("done: {operation}"))
}

async fn apply_proposal(
    operator: &Operator,
    proposal: &SignedProposal,
    models: &ModelSources,
    eviction: EvictionFlags,
) -> anyhow::Result<()> {
    if let Some(&Operation::Evict(evicted)) = proposal.operations.last() {
        return eviction.evict(operator, evicted, Some(proposal)).await;
    }
    let result = (operator.apply_proposal(proposal, |state| models.find_files(state))).await;
    result.with_context(|| {
        let id = format_id(proposal);
        format!("proposal {id} stays approved, for `proofgate operator apply` or `withdraw`, and is not complete")
    })?;
    match operator.follow_proposed_change(proposal).await? {
        Some(progress) => {
            let change = proposal
                .operations
                .last()
                .context("the proposal is empty")?;
            models::print_progress(&change.to_string(), progress, change.split_task().0)
        }
        None => (proposal.operations.iter()).try_for_each(super::print_done),
    }
}

/// Checks the count that the proposer has chosen. With a higher one, the proposal could undo later orders, and an
/// eviction may drop every order after those that it counts.
fn check_approved_count(proposal: &SignedProposal, expected: u64) -> anyhow::Result<()> {
    let found = proposal.approvals.proposal.approved_order_count;
    let is_eviction = matches!(proposal.operations.last(), Some(Operation::Evict(_)));
    ensure!(
        found == expected || (found < expected && !is_eviction),
        "the proposal follows {found} approved orders, and the cluster has {expected}; propose it again"
    );
    Ok(())
}

/// Lists the promotions in `proposal` of models that their own tasks have trained, with the names of those. No certificate
/// checks any other, so it fails for one unless the proposal is a restore, which loads the initial model.
fn list_own_promotions(proposal: &SignedProposal) -> anyhow::Result<Vec<(&str, &Promotion)>> {
    let (mut promotions, mut restored_tasks) = (Vec::new(), Vec::new());
    for (task, operation) in proposal.operations.iter().map(Operation::split_task) {
        let id = task.map_or(proposal.approvals.proposal.cluster_id, |it| Digest(it.id.0));
        match operation {
            _ if marks_restore(operation) => restored_tasks.push(id),
            Operation::Promote(promotion) if promotion.source_cluster == id => {
                promotions.push((task.map_or(DEFAULT_TASK_NAME, |it| &it.name), promotion))
            }
            Operation::Promote(_) => ensure!(
                restored_tasks.contains(&id),
                "only a restore may promote a model of another cluster; nothing is signed"
            ),
            _ => {}
        }
    }
    Ok(promotions)
}

/// Returns whether `operation` is one that the restore of a task has. A repeated one loads no model in a finished task.
fn marks_restore(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::LoadModel { .. } | Operation::FinishTask
    )
}

/// Returns whether `operation` names a model that the cluster cannot have.
fn needs_model_file(operation: &Operation) -> bool {
    match operation.split_task().1 {
        Operation::LoadModel { .. } => true,
        Operation::ReplaceModel(change) => change.source_round.is_none(),
        _ => false,
    }
}

fn print_next_step(result: Result<(), AuthorityError>, name: &str) -> anyhow::Result<()> {
    match result {
        Ok(()) => print_line(format_args!(
            "approved; `proofgate operator apply {name}` orders it"
        )),
        Err(AuthorityError::TooFewApprovals { required, found }) => print_line(format_args!(
            "pending: {found} of {required} sites have approved; an admin of another site runs `proofgate operator approve {name}`"
        )),
        Err(error) => Err(error.into()),
    }
}

/// Prints everything that a signature on `proposal` covers. Without `proposals`, no other signature is checked.
fn print_proposal(proposal: &SignedProposal, proposals: Option<&Proposals>) -> anyhow::Result<()> {
    print_heading(proposal, proposals)?;
    let statement = &proposal.approvals.proposal;
    print_line(format_args!(
        "  for cluster {}, after its first {} approved orders\n  digest {}",
        statement.cluster_id,
        statement.approved_order_count,
        proposal.compute_id()
    ))?;
    for (operation, step) in proposal.operations.iter().zip(1..) {
        let summary = escape_text(&operation.to_string()).to_string();
        print_line(format_args!("step {step}: {summary:.160}"))?;
        if let ((task, Operation::Configure(new)), Some(Proposals { state, .. })) =
            (operation.split_task(), proposals)
        {
            // A task has no settings before the proposal that creates it.
            let chain = state.operator_chain.to_view(task.map(|task| task.id));
            let old = match task {
                Some(_) => chain.find_settings().cloned().unwrap_or_default(),
                None => state.settings.clone(),
            };
            (describe_differences(&old, new)?.iter())
                .try_for_each(|it| print_line(format_args!("  changes {}", escape_text(it))))?;
        }
        if let (
            Operation::SetOperator(_, grant @ Grant { tasks: Some(_), .. }),
            Some(Proposals { state, .. }),
        ) = (operation, proposals)
        {
            let created = (proposal.operations.iter()).filter_map(|it| it.split_task().0);
            let grant = grant
                .clone()
                .resolve_aliases(state.operator_chain.list_tasks().chain(created));
            print_line(format_args!("  as {}", escape_text(&grant.to_string())))?;
        }
        // JSON has one line per byte of a file.
        if let Some(change) = operation.split_task().1.find_attachment_change() {
            print_change(change, "  ")?;
            continue;
        }
        (serde_json::to_string_pretty(operation)?.lines())
            .try_for_each(|line| print_line(format_args!("  {}", escape_text(line))))?;
    }
    Ok(())
}

fn print_heading(proposal: &SignedProposal, proposals: Option<&Proposals>) -> anyhow::Result<()> {
    let expiry = format_unix_time(proposal.approvals.proposal.expiry_unix_s);
    let mut heading = format!("proposal {}, valid until {expiry}", format_id(proposal));
    if let Some(Proposals { state, .. }) = proposals {
        let describe = |admin| match state.operator_chain.get_grant(admin).and_then(|it| it.site) {
            Some(site) => format!("{admin} of site {site}"),
            None => format!("{admin}"),
        };
        let approvers = state.get_authority().list_approvers(&proposal.approvals);
        let approvers = Vec::from_iter(approvers.into_iter().map(describe));
        heading += &format!(", approved by [{}]", approvers.join(", "));
    }
    print_line(heading)
}

fn format_id(proposal: &SignedProposal) -> String {
    format!("{:.ID_LENGTH$}", proposal.compute_id())
}

/// Returns `name` if it has the form of an id. Any other is a file.
fn parse_id(name: &Path) -> Option<&str> {
    let is_id = |id: &&str| id.len() >= ID_LENGTH && id.bytes().all(|it| it.is_ascii_hexdigit());
    name.to_str().filter(is_id)
}

/// Returns the open proposals, and the one that `name` is the id or the file of, with every known signature.
async fn find_proposal(
    operator: &Operator,
    name: &Path,
) -> anyhow::Result<(Proposals, SignedProposal)> {
    let mut proposals = operator.list_proposals().await?;
    let proposal = match parse_id(name) {
        None => proposals.merge_proposal(read_proposal(name)?),
        Some(prefix) => {
            let is_match = |id: &Digest| id.to_string().starts_with(&prefix.to_lowercase());
            let found = proposals.by_id.iter().find(|(id, _)| is_match(id));
            let Some((_, proposal)) = found else {
                bail!(
                    "no open proposal has the id {prefix}: it is applied, expired, superseded or withdrawn, or was written to a file. `proofgate operator pending` lists the open ones, and `log` those that were applied"
                );
            };
            proposal
        }
    };
    let proposal = proposal.clone();
    Ok((proposals, proposal))
}

fn read_proposal(path: &Path) -> anyhow::Result<SignedProposal> {
    let decode = |bytes: &[u8]| {
        let payload = bytes.strip_prefix(FILE_PREFIX);
        let payload =
            payload.context("expected a file from `proofgate operator propose --output`")?;
        let proposal: SignedProposal = encoding::decode_versioned(FORMAT_VERSION, payload)?;
        ensure!(
            proposal.is_consistent(),
            "its operations are not those that its signatures cover"
        );
        Ok(proposal)
    };
    let bytes = read_bytes(path)
        .with_context(|| format!("expected an id of {ID_LENGTH} hexadecimal digits, or a file"))?;
    decode(&bytes).with_context(|| path.display().to_string())
}

fn write_proposal(path: &Path, proposal: &SignedProposal) -> anyhow::Result<()> {
    let payload = encoding::encode_versioned(FORMAT_VERSION, proposal);
    write_file(path, [FILE_PREFIX, &payload].concat())
}
