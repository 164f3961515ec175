# 140. One status request that timed out discarded a finished full backup

State: fixed

A model that was fixing the restore saw it once, on a busy machine, in the set-up of another bug's reproduction.

## How it showed

The first `backup` of an idle cluster exited 1 with "no storage node answered: the timeout expired before the request was served".

## Cause

After copying every record, a full backup asked the nodes for the cluster's generation, once. A failure then deleted the copy. The polling loops of `restore` also ended at the first round without an answer.

## Fix

`RestoreAdmin.callAllNodes` repeats a round without an answer for a minute, and a backup reads the generation before it copies.

## Cost

None.

## Test

`RestoreAdminTest`.
