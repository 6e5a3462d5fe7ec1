# Flags and commands: which holds after a reboot

**A flag of `relay serve` holds if the cluster first saw its value after the last command that set it. The roster records both, and `relay serve` decides only once it has caught up.**
Before, it compared its flags and files with its own disk, and so took a restore or an edit for the operator's wish ([L310](bugs/l310-old-disk-undoes-commands.md), [L312](bugs/l312-edited-template-undoes-commands.md)).

| option | why not |
|---|---|
| Compare with the last start's flags, after catching up | A machine that is rolled back with its flags looks like an edit. |
| A command always wins, as PostgreSQL's `ALTER SYSTEM` does | A newly typed flag would do nothing, and scripts that change flags would stop working. |
| Stamp what `relay serve` does with the time | A lone gateway on an old disk, whose workers are off, would outrank commands that it has missed. It adds one to the last stamp that it knows. |
| New fields in the roster | A gateway of 0.5 drops them, so during an upgrade no two rosters would agree. It passes on unknown names in the table of flags, so the notes are there. |
| Whole specs in the roster | A spec has a checksum for every 4 MiB, and every worker keeps the roster. A recipe is one line, and the spec's id checks what is made from it. |
| Copy or hard-link the weights | A copy doubles the disk. A hard link keeps a deleted model's room, and still changes under an edit. |

`tests/agent/test_operations.py` holds random histories to that rule, with the real commands, state folders and files.
It found that a recipe could name a gateway's own copy of a file, which that gateway later deleted.

## The rules in 0.7

[The manual](../docs/operate.md#settings) has what a user needs. These are the finer points.

A command changes all that it names, or nothing. It returns once most gateways have the change on disk, and running nodes have had a second to take it up.
A request that is already stalled may outlast a lower `stall-s` by up to 25 s.

A setting that workers start with replaces the model by itself, and is refused while that model has another change under way. With one ring, if the new KV cache might not hold every open stream, they finish first, and new requests wait.

If one command also names a setting that needs no restart, that waits for the restart. So raise `stall-s` for that pause in a command of its own.

| a flag of `relay serve` | at its next start |
|---|---|
| No command has ever set it | The flag holds. |
| A command has set it, and `relay serve` had been given this value before that | The setting stays as it is, and the terminal says so. Use the command to change it. |
| A command has set it, but this value is newer | The flag holds. |

Leaving a flag out counts as giving its default, and a path is the same however it is spelt. A changed flag sets only itself, except that a new MODEL comes with the flags that belong to a model, such as `--chat-template`.
The cluster remembers the values, so flags take effect once that gateway has [caught up](../docs/operate.md#catching-up).
