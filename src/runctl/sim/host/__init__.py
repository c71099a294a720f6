"""The processes that stand in for the lab's hardware. No product code knows of them.

reaper                  ends every descendant when the cluster, the supervisor or the creator ends
  supervisor            owns the namespaces, answers the control socket and injects faults
    forwarder           one for each address that the caller reaches through the loopback interface
    init                one for each server and front-end: restarts its program and intercepts its disk calls
      agent, front-end
"""
