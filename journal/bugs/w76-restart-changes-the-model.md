# W76: A restart of `relay serve` took up a new commit, and resumed streams with other weights

State: mended.

## How it showed

Found in review, before a release. With a Hub id and no revision, a reboot of the first machine was a change of model. Every joiner followed it, and a stream that was resumed on another
gateway by its token ids went on from other weights. Only a `resume` with a fingerprint was refused. Nodes never mixed the two.

## Cause

Each start asked the Hub for the latest commit ([W47](w47-hubs-cache-misjudged.md)).

## Fix

An id with no revision means the commit that the state folder last served, for the model and for a draft model. The folder's record already has their paths, in 0.4 too.
`@main` asks for the latest, and start-up says when that is another commit.

The cache's own `refs/main` would have been simpler, but any program on the machine moves it.

## Test

`tests/agent/test_hub_commit.py`.

## Cost

An update takes a command. A service that names a branch still changes its model when it restarts.
