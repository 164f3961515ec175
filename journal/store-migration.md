# The conversion of RocksDB stores, outside the server

## The problem

Only release 0.1.0 stored records in RocksDB, yet every server carried its native library, and `StoreEngine` called the conversion whenever it opened a store.

## The options

| Option | Result |
| --- | --- |
| A module that the node loads as a service | The library stays in the server archive, or a node's behaviour depends on its class path |
| Require an upgrade through 0.2.1 | The data of 0.1.0 would need an old build, which no test of this one covers |
| **A command of the tools archive** | One more step, in an upgrade that stops every node anyway. The build forbids RocksDB in the server archive |

The node only recognizes such a store, by its file names. It does so before it locks or marks the directory, so a refused start changes no file.

## Damaged stores

A node replaces a damaged store only while the site has another readable replica. An offline command cannot know that, so it must not set the store aside:
with one replica, the node would then start empty. It writes the file `version-1/damaged` instead. The node starts, reports the store as corrupt, and the existing rule applies.
A repeated conversion removes the file first, in case the disk has recovered.

## Tests

`ConversionTest` covers interruptions and damaged files. `UpgradeTest` runs the refusal and the command on the directories that 0.1.0 wrote.
