"""Protects the VXLAN between two hosts with ESP."""

KERNEL_MODULES = ("xfrm_user", "esp4", "authenc", "echainiv")
ALGORITHMS = f"enc 'ecb(cipher_null)' '' auth 'hmac(sha256)' 0x{'11' * 32}"


def protect_direction(source, destination, spi, mode="transport"):
    addresses = f"src {source.address} dst {destination.address}"
    endpoints = addresses if mode == "tunnel" else ""
    for host, direction in ((source, "out"), (destination, "in")):
        host.run_shell(
            f"ip xfrm state add {addresses} proto esp spi {spi} mode {mode} {ALGORITHMS}; "
            f"ip xfrm policy add {addresses} proto udp dport 4789 dir {direction} "
            f"tmpl {endpoints} proto esp mode {mode}")
