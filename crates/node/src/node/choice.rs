//! Tables whose rows differ between nodes: refusing them, and an operator's choice of a side.

use meshrow_api::{ApiError, Chosen, ChosenNode, Code};
use meshrow_core::control::{Control, MemberInfo};
use meshrow_core::engine::Action;
use meshrow_core::ids::MemberId;
use meshrow_core::rows::TableId;
use meshrow_disk::{Order, Outcome};
use meshrow_store::refused;
use tokio::task::JoinSet;

use super::retirement::find_member;
use super::status::by_name;
use super::{Node, internal, unblock};

type Member = (MemberId, MemberInfo);

impl Node {
    /// Fails if this node refuses any table whose name `is_wanted`. Statements need no such call.
    pub(super) async fn check_served(
        &self,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<(), ApiError> {
        if !refused::is_any() {
            return Ok(());
        }
        let readers = self.readers()?;
        refused::check_tables(unblock(move || Ok(readers.schema()?)).await?.catalog(), is_wanted)
    }

    /// Has every member take the rows that `who` has in `table`, and serve that table again.
    pub async fn choose(&self, who: &str, table: &str) -> Result<Chosen, ApiError> {
        let readers = self.readers()?;
        let schema = unblock(move || Ok(readers.schema()?)).await?;
        let unknown = || ApiError::new(Code::NotFound, format!("there is no table {table}"));
        let table = schema.catalog().table(table).ok_or_else(unknown)?.id;
        let (chosen, _) = self.0.disk.with_fleet_state(|it| find_member(it, who, false))?;
        // It goes on without its client, since nodes refuse the table until it ends.
        let node = self.clone();
        tokio::spawn(async move { node.spread(chosen, table).await }).await.map_err(internal)?
    }

    /// Each member that has the rows gives them to another, so 900 take ten rounds.
    async fn spread(&self, chosen: MemberId, table: TableId) -> Result<Chosen, ApiError> {
        let (mut done, mut waiting): (Vec<Member>, Vec<Member>) =
            self.0.disk.with_fleet_state(|it| {
                let members = it.members().filter(|(_, member)| member.started.is_some());
                let members = members.map(|(id, member)| (id, member.member_info.clone()));
                members.partition(|(id, _)| *id == chosen)
            });
        let mut idle = Vec::from_iter(done.iter().map(|it| it.1.address));
        let is_there = match &done[..] {
            [(_, info)] => self.name_at(info.address).await.as_ref() == Some(&info.name),
            _ => false,
        };
        if !is_there {
            let message = "the chosen member does not answer, so nothing was changed";
            return Err(ApiError::new(Code::NotReady, message));
        }
        let (time, mut nodes, mut steps) = (self.0.disk.time_of_day(), Vec::new(), JoinSet::new());
        loop {
            while let Some(member) = waiting.pop_if(|_| !idle.is_empty()) {
                let from = idle.swap_remove(0);
                steps.spawn(self.clone().step(member, Order::Take { table, from, time }));
            }
            let Some(step) = steps.join_next().await else { break };
            let (member, order, node) = step.map_err(internal)?;
            if let Order::Take { from, .. } = order {
                idle.push(from);
            }
            if node.error.is_none() {
                idle.push(member.1.address);
                done.push(member);
            }
            nodes.push(node);
        }
        // Even if no row was replaced now, an earlier try may have stopped before this.
        let chosen = Action::Author(Control::Chosen(table));
        let is_told = self.0.engine.inspect(move |running| running.run.perform(chosen)).await;
        is_told.ok_or_else(|| self.not_ready())?;
        for member in done {
            steps.spawn(self.clone().step(member, Order::Accept { table }));
        }
        nodes.extend(steps.join_all().await.into_iter().map(|it| it.2));
        nodes.retain(|node| node.rows > 0 || node.error.is_some());
        nodes.sort_by(|a, b| by_name(&a.name).cmp(&by_name(&b.name)));
        Ok(Chosen { complete: nodes.iter().all(|node| node.error.is_none()), nodes })
    }

    async fn step(self, member: Member, order: Order) -> (Member, Order, ChosenNode) {
        let (name, at) = (member.1.name.clone(), member.1.address);
        let node = match self.order(member.0, at, order).await {
            Ok(Outcome { rows, kept_in }) => ChosenNode { name, rows, kept_in, error: None },
            Err(error) => ChosenNode { name, error: Some(error), ..ChosenNode::default() },
        };
        (member, order, node)
    }

    /// Does this node's part in a choice.
    pub(super) async fn obey(&self, order: Order) -> Result<Outcome, String> {
        let run = self.0.engine.inspect(|running| running.run.clone()).await;
        let run = run.ok_or("its storage is failing")?;
        unblock(move || Ok(run.obey(order)?)).await.map_err(|error| error.error)
    }
}
