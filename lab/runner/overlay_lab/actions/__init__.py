"""The actions of a timeline. Importing a module registers its actions in step.ACTIONS."""

from . import adoption, churn, control_flow, host_faults, moves, rollout, tenants, underlay_faults

__all__ = ["adoption", "churn", "control_flow", "host_faults", "moves", "rollout", "tenants",
           "underlay_faults"]
