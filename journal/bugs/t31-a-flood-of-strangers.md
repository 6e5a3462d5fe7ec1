# T31: A flood of tenants that each ask once delays quiet and light tenants

State: mended

## How it showed

Two tests that passed at `7e9898e3` failed under the fair queue, and were replaced by a weaker one. The audit restored them, since P76 was not restated.
In virtual time, a tenant that asks every 15 s has no token 5 s later among 200 strangers, and a chat of 28 tokens has none after 18 s behind 700 long answers.

## Cause

Tenants with no recent use are all equal, so they are served in order of arrival. Neither a small request nor a history of asking seldom counts.

## Fix

A tenant's first turn comes earlier by as many tokens as its prompt is short of 128. Ordering wholly by when requests would end, as weighted fair queueing does, was not chosen:
on paper, a quiet tenant's prompt of 1,500 tokens would then wait six rounds behind 40 tenants that flood with 238.

## Test

`tests/simulator/test_strangers.py`.

## Cost

A prompt that is no shorter than the strangers' still waits its turn among them. With API keys, callers cannot make up tenants.
