# W492: A resume counted again if 32 shorter requests of its prompt came between

State: mended

## How it showed

Found by an independent test of the accounts. With 31 between a finished answer and its resume, the bill was right.

## Cause

Each search looked only at the nearest 32 attempts on either side.

## Fix

A resume that has found nothing then looks at all that are free, the nearest first. The limit on all tries for one prompt stands, so a tenant that forges many resumes may still have an honest one counted again. Resumes that 0.5 wrote are left as they were billed.

## Test

`test_a_resume_finds_its_answer_behind_many_shorter_ones_of_that_prompt` in `tests/gateway/test_billing.py`.

## Cost

A forged resume takes more of those tries.
