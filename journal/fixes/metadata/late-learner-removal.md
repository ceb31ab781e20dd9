# Delayed removals of learners removed voters

## How it showed

A model tester of the metadata members held two removals of learners in a proxy until those were voters. Two of five members then acknowledged a write.

## Cause

etcd removes a member by ID, whatever it has become.

## Fix

The remover first revokes the ID, and sends the removal only if it is still a learner afterwards. The owner looks for a revocation after it has seen its
promotion, and then keeps its previous voter and starts again. So a late removal takes only a surplus voter.

The revocation is an etcd lease without keys, which changes no revision. A compare-and-swap between owner and remover was rejected: an owner that wins and
then fails would hold the only learner slot.

## Tests

`test_revoked_learner_never_replaces_a_voter`.

## Cost and limits

One lease stays for each learner that another member has removed. Members of 0.3.0 neither write nor read revocations.
