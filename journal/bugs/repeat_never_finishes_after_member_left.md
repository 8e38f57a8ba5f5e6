# A repeat cannot finish once a member has left

**Found by** an independent test, run by a model.

**How it showed.** An undo ran while a member was cut off. The log moved on, that member returned, and another left. Every repeat then got `unknown_outcome` and "Ask again to finish it". Version 0.4.0 answered 200.

**Cause.** Before a repeat puts an edit back, it looks through the writes that may have beaten it. Those of a former member are gone once they leave the log. That counted as a passing failure.

**Fixed in part.** The repeat now gets `token_expired`, and says that the edits cannot be put back.

**Still open.** The edits stay overwritten. Going on by values can revive deleted rows, as [another bug](repeat_goes_by_values_without_force.md) showed. In the reported case the former member wrote nothing after the undo, so that refusal may be needless. We did not trace why its writes were wanted.

**Test.** `a_repeat_that_needs_a_former_members_history_does_not_advise_another`. `known_issue_that_a_repeat_puts_no_edit_back_once_a_later_writer_has_left` shows what is open.
