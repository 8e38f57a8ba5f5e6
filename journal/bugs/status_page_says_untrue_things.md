# The status page said untrue things

**Found by** an independent test of 0.4.0, run by a model in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| With the verdict's text selected, the page stayed green after a node died | The script left alone any part with a selection | The two verdicts are always replaced. Warnings, which hold commands to copy, still wait |
| "Is up to date", though a cut-off region had newer rows | Staleness covers only what most voters hold, and the page did not say so | It names the voters. While any peer is out of reach, it says that it may lack that peer's writes |
| A `metrics` token was told to create a table | An empty list was taken for an empty schema | It says that the token sees no table, or only some |
| "All nodes answer" beside a joiner that gave 503 | The page knows only who answers probes | It says that they answer their peers, and turns amber beside a node that is no member yet |
| Green for 10 s after its node was paused | It waited for the request's timeout | It turns grey once a request has taken 2 s |
| A joiner's fleet id was all zeros | It has none yet | The ids are left out until then |
| Suggested commands could reach another node | They had no `--url` | The script fills in the page's own address |

**Considered.** Taking the address from the `Host` header. That text would be pasted into a shell, and a proxy may have changed it.

**Cost.** None.

**Tests.** `the_verdicts_stay_true_while_selected_and_while_a_node_is_cut_off_or_paused` and `the_page_tells_a_token_for_metrics_that_it_sees_no_table`, in `crates/meshrow/tests/node/monitoring/page.rs`. Both fail on 0.4.0. The two rows about joiners have no test.
