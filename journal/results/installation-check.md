# A run of `tools/check_installation.sh`

Version 0.3's packages, on four shared cores at a load average of 100 to 220. It took 7 minutes, and **exited with 2**.

| Step | Result |
|---|---|
| The commands of the operations page, on eight containers | Passed |
| A killed replica and supernode restart; a reload; a replica's reboot | Passed |
| A call between two hosts | 51 frames received each way |
| The installed `storm` of `demo.toml` | Invalid: 2.3% of the generator's actions were over 250 ms late, and the worst by 1.4 s. One dial's reply took over 5 s, which the checker attributes to that |
| Installing `libcedarline-dev`; purging a replica | Not reached |

The script needs an otherwise idle machine. It does not install the SIP gateway.
