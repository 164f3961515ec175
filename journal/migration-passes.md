# Later passes of an import and of a restore

## `import --overwrite`

A second pass must replace what the first one wrote, and nothing that a client has written since.

| Option | Verdict |
| --- | --- |
| Make it conditional on the first version | Not built. A record that a client created has that version too. A drain takes a version, and a third pass would not work |
| Keep each key's imported version in a file | Not built. That is 400 million entries, and a drain defeats it too |
| **A mark in the record's header**, which an import sets, a move keeps, and any other write clears | Chosen. It takes the last reserved byte |

## `restore --keep-closed`

| Option | Verdict |
| --- | --- |
| Read the whole chain again, and write only the changed keys | Not built. The freeze would last as long as reading the whole backup |
| **Read only the new increments**, and send a key's updates as one | Chosen |

Combined updates can name more fields than one write may, if fields come and go. Their removals are then sent first, one by one.

These writes have no condition, unlike those of the first pass. One that a killed process left in flight could commit after a later one, so a resumed pass waits out the longest timeout.

The length of the freeze was not measured.
