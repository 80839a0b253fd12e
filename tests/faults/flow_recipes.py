"""Jobs with things in the flow, which a campaign runs on request."""

from recipes import SMALL_CASE, Case, Recipe, pin

BASE = SMALL_CASE | {
    "grid": {"size": [3.0, 1.0, 1.5], "cells": [32, 24, 16], "stretch": 1.2},
    "walls": {"top": "free-slip"},
    "flow": {"re_bulk": 1000},
    "initial": {"kind": "synthetic"},
    "time": {"steps": 400},
    "statistics": {"start_time": 0},
    "checkpoint": {"every_steps": 23},
    "resources": pin(4),
}
MIXED: Case = {"solver": {"precision": "mixed"}}
CHANGES: dict[str, Case] = {
    "cubes": {"surface": {"shape": "cubes", "height": 0.375, "spacing": 1.5}},
    "sinusoid": MIXED | {"surface": {"shape": "sinusoid", "height": 0.15, "spacing": 1.5}},
    "farm": MIXED | {
        "flow": {"re_bulk": 1000, "pulsation": {"amplitude": 0.2, "period": 5.0}},
        "scalars": [{"name": "heat", "bottom_value": 0.0, "top_value": 1.0, "buoyancy": 0.01}],
        "turbines": [{"position": [1.5, -0.55, 0.75], "diameter": 0.6, "thrust_coefficient": 1.33}],
        "statistics": {
            "start_time": 0, "averages": [{"keep": ["x", "z"]}, {"phases": 4, "period": 5.0}],
        },
        "output": {"boxes": [{"x": [1.0, 2.0], "y": [-1.0, -0.5], "every_steps": 30}]},
    },
}
FLOW_RECIPES = {name: Recipe(name, BASE | tables) for name, tables in CHANGES.items()}
