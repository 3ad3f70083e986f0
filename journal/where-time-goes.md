# Where the time goes in the cutover from kernel VXLAN

## Question for the cluster

Which step of `miravel-adopted.toml` takes the time at 400 hosts and 3 M frames/s, and what do its hosts wait for?
One machine cannot answer it: 400 hosts need 56,000 devices under one RTNL lock, and the load needs 320 cores.
The smallest cluster is 80 machines of 4 cores with 5 hosts each, and one for the control plane.
