# A recovery stalled if the nodes could not reach the first member

## How it showed

A model tester of the metadata members found it. One member was absent, and the nodes reached all waiting members but the first. The members waited for witnesses without end.

## Cause

Only the first waiting member, which plans the recovery, put its query into its responses and collected the reports.

## Fix

Each waiting member publishes a summary of its reports in `GET /state`. The others ask the nodes the planner's query, once they have stored its term, and the planner merges the summaries for
exactly that query. The proof is unchanged: the query still exists only after the two polls, and each witness promises a term to one session.
A summary has one record instead of one per node, because a record lists all witnesses.

## Tests

`test_witness_need_not_reach_the_first_member` times out without the fix. `SummaryCountsOnlyForItsOwnQuery` covers the merge.

## Cost

One optional field in the state, which earlier releases ignore. They neither relay nor merge, so the fix needs the planner and one reachable member upgraded.
