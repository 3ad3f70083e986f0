#!/bin/sh
# BK8: the runbook's "Delete it, run `overlayctl credentials`" exits 0 and issues no host or operator
# certificate. --control deletes the certificate of the operator admin, which is reissued.
directory=$(mktemp -d) || exit 2
trap 'rm -rf "$directory"' EXIT
"${OVERLAY_BIN_DIRECTORY:-build/bin}"/overlayctl credentials "$directory" --host host-1 --operator alice || exit 2
holders="hosts/host-1 operators/alice"
[ "$1" = --control ] && holders=operator
for holder in $holders; do rm "$directory/$holder/certificate.pem" || exit 2; done
if ! "${OVERLAY_BIN_DIRECTORY:-build/bin}"/overlayctl credentials "$directory"; then
  echo "OK: the command reports an error"
  exit 0
fi
missing=
for holder in $holders; do [ -s "$directory/$holder/certificate.pem" ] || missing="$missing $holder"; done
if [ -n "$missing" ]; then
  echo "BUG: overlayctl credentials exited 0 and issued no certificate for:$missing"
  exit 1
fi
echo "OK: every deleted certificate was reissued"
