# A VM has an ID

A host knew a VM by its name and address. If it missed a removal, the next VM with that name looked like an edit of `mac`, and the next with that
address like a rename. Two flags in the guest's record, `is_vm_removed` and `is_name_released`, covered the removals that the host saw.

**Chosen:** `Vm.id`, which the controller keeps across a rename, a new address and a move. The guest's record stores it. Both flags are deleted.

**Wrong guess:** the creation revision alone. One `apply` or one batch creates many VMs, so removing one and giving its name to another of the same
revision would still look like an edit. The ID mixes the revision with the first address.

A VM of an earlier release has no ID, and counts as created at revision 0. A recovery clears all IDs, because the hosts may hold some that the backup
lacks, and a wrong ID would lock a running guest out. Where the tables or the record lack an ID, the address decides.

A VM that is added again with the same name and address keeps its guest, as before, so that a mistaken removal can be undone.
