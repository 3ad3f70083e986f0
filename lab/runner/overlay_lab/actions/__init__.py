"""The actions of a timeline. Importing a module registers its actions in step.ACTIONS."""

from . import adoption, control_flow, host_faults, rollout, tenants, underlay_faults

__all__ = ["adoption", "control_flow", "host_faults", "rollout", "tenants", "underlay_faults"]
