# Four times more data than memory
