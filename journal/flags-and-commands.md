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
