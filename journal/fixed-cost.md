# The CPU that a lightly loaded cluster uses
