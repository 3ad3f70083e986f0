# Example Prometheus alert rules. Every replica that has etcd reports the whole fleet, so the rules
# aggregate over the replicas.
groups:
  - name: overlay
    rules:
      - alert: OverlayFormatMismatch
        expr: max by (host) (increase(overlay_host_drops_total{reason="format_mismatch"}[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.host }} dropped frames that arrived in a closed format"
      - alert: OverlayFramesDropped
        expr: >
          max by (host, reason) (rate(
          overlay_host_drops_total{reason=~"hold_overflow|hold_timeout|uplink"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} drops frames: {{ $labels.reason }}"
      - alert: OverlayGeneveBlocked
        expr: max by (host) (overlay_host_fallback_peers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} uses VXLAN toward peers that do not answer in Geneve"
      - alert: OverlayPathsLoseFrames
        expr: max by (symptom, scope, rack, host) (overlay_failing_pairs{symptom!="fallback"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Host pairs lose every frame; overlayctl status says where
      - alert: OverlayBadUnderlayPaths
        expr: max by (host) (overlay_host_bad_paths) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} avoids dead, narrow or slow underlay paths"
      - alert: OverlayTooBigSurge
        expr: sum(max by (host) (rate(overlay_host_events_total{event="too_big"}[5m]))) > 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Guests keep sending frames that do not fit their path
      - alert: OverlayHostAbsent
        expr: max by (host) (overlay_host_connected) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} is connected to no controller"
      - alert: OverlayHostError
        expr: max by (host) (overlay_host_error) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} reports an error, which `overlayctl status` shows"
      - alert: OverlayRolloutBlocked
        expr: max by (reason) (overlay_blocking_hosts) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Hosts block the rollout: {{ $labels.reason }}"
      - alert: OverlayRolloutPaused
        expr: max(overlay_rollout_state{state="paused"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The rollout is paused; overlayctl status gives the reason
      - alert: OverlayInventoryStale
        expr: max(overlay_inventory_stale) == 1
        labels: {severity: critical}
        annotations:
          summary: etcd was restored; apply the current inventory file
      - alert: OverlayStoreUnavailable
        expr: max(overlay_store_available) == 0 or absent(overlay_store_available)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: etcd has no quorum or is full; hosts forward from their saved tables
      - alert: OverlayReplicaWithoutStore
        expr: overlay_store_available == 0 and on () max(overlay_store_available) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use etcd, although another replica can"
