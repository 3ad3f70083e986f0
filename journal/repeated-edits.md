# Edits can be repeated, and an outdated export is refused

An operator exported the inventory to edit a rule. The cloud added a VM meanwhile, and `apply` removed it.

**Chosen:** an export names its revision and history. The controller already keeps the last 30,000 requests with their summaries, so it can list the
later edits without new state. The steps of a move are no requests, and do not count. `network set --rule` avoids the file altogether.

| Rejected | Why |
|---|---|
| A TOML key instead of a comment | Programs of 0.4.0 reject unknown keys, and read exports during an upgrade |
| A digest of the content | It cannot name what changed, and an export from a lost history would never match |
| Excusing an earlier `apply` of the same export | Two operators who export at one revision have the same file |
| Merging the file's changes | The file does not hold its base |

Removing an unknown VM or network succeeds, so a typing error shows only as "no change". Removed hosts are recorded, so an unknown host stays an error.
