# Refusing an `apply` that does not fit

A large `apply` with little free memory killed both controllers: the client repeats a request on the next
replica, and every replica applies what one commits.

Growth of the peak resident size, with no host connected, in one run each:

| Entries | Step | Serving replica | Other replica |
|---|---|---|---|
| 58,500 | First `apply` | 61 MB | 43 MB |
| 404,285 | First `apply` | 429 MB | 290 MB |
| 404,285 | The same file again | 151 MB | 0 |

So a request costs about 370 bytes for each entry, and a change about 750. The estimates allow 720 and 1,120
for entries of the usual size, and 200 bytes for each VM in each connected host's update, which is
reasoned and not measured.

Catching `std::bad_alloc` does not work, because the kernel ends the process first. A fixed limit on the
size does not know the machine. Each replica therefore publishes its available memory with its heartbeat,
and the serving one checks all of them before it commits. gRPC parses a request before any handler runs, so
`overlayctl` first sends the size alone. A client that skips this is checked only after the parse.

The same heartbeat finds a full etcd, which answers reads and so used to count as available.
