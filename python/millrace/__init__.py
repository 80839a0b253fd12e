"""Submit cases to millrace, wait for them, and open their results in xarray.

    cluster = millrace.Cluster("cluster")
    job = cluster.submit("case.toml", set={"flow.re_bulk": 5600})
    job.wait().export("results").statistics().u_mean.plot()
"""

from .cluster import Cluster, Job, plan, run
from .ensembles import open_ensemble
from .program import BadInput, Error, JobFailed, Refused
from .results import Results
from .sweeps import open_sweep

__all__ = [
    "BadInput", "Cluster", "Error", "Job", "JobFailed", "Refused", "Results", "open_ensemble",
    "open_sweep", "plan", "run"]
